<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tallow</groupId>
    <artifactId>tallow</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>tallow-storage</artifactId>
  <description>The storage node: its lease, log and regions</description>
  <dependencies>
    <dependency>
      <groupId>io.tallow</groupId>
      <artifactId>tallow-engine</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tallow</groupId>
      <artifactId>tallow-disk</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tallow</groupId>
      <artifactId>tallow-wire</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
