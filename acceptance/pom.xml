<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tallow</groupId>
    <artifactId>tallow</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>tallow-acceptance</artifactId>
  <description>Tests that drive a real cluster of processes</description>
  <properties>
    <!-- One test class at a time for every eight cores, since each starts a cluster. -->
    <forkCount>0.125C</forkCount>
  </properties>
  <dependencies>
    <dependency>
      <groupId>io.tallow</groupId>
      <artifactId>tallow-cli</artifactId>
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
