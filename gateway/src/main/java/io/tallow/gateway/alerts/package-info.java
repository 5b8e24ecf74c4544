/**
 * Runs alerts, and sends their alarms to Alertmanager (S31). All of it runs on the gateway's loop.
 */
@NullMarked
package io.tallow.gateway.alerts;

import org.jspecify.annotations.NullMarked;
