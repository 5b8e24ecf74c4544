<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tallow</groupId>
    <artifactId>tallow</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>tallow-simulation</artifactId>
  <description>The real control logic under a seeded network, disk and clock</description>
  <properties>
    <!-- A few long test classes take most of the time. -->
    <forkCount>0.25C</forkCount>
  </properties>
  <dependencies>
    <dependency>
      <groupId>io.tallow</groupId>
      <artifactId>tallow-coordinator</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.tallow</groupId>
      <artifactId>tallow-storage</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.tallow</groupId>
      <artifactId>tallow-gateway</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.tallow</groupId>
      <artifactId>tallow-wire</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.tallow</groupId>
      <artifactId>tallow-check</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
