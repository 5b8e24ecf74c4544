<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tallow</groupId>
    <artifactId>tallow</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>tallow-acceptance</artifactId>
  <description>Tests that drive a real cluster of processes</description>
  <properties>
    <!-- Each class starts a cluster, and then mostly waits for it. -->
    <forkCount>0.3C</forkCount>
    <!-- The longest classes then start early, and the short ones of SQL fill the end. -->
    <surefire.runOrder>alphabetical</surefire.runOrder>
  </properties>
  <dependencies>
    <dependency>
      <groupId>io.tallow</groupId>
      <artifactId>tallow-cli</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.tallow</groupId>
      <artifactId>tallow-transfer</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.tallow</groupId>
      <artifactId>tallow-bench</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.influxdb</groupId>
      <artifactId>influxdb-client-java</artifactId>
      <version>8.0.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <version>4.53.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
      <version>42.7.15</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
