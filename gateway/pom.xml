<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tallow</groupId>
    <artifactId>tallow</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>tallow-gateway</artifactId>
  <description>HTTP, the PostgreSQL wire protocol, routing and the console</description>
  <dependencies>
    <dependency>
      <groupId>io.tallow</groupId>
      <artifactId>tallow-wire</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tallow</groupId>
      <artifactId>tallow-sql</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.randelshofer</groupId>
      <artifactId>fastdoubleparser</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tallow</groupId>
      <artifactId>tallow-wire</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
