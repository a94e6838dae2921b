<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.schemalog</groupId>
    <artifactId>schemalog</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>schemalog-monitoring</artifactId>
  <description>Metrics and health checks over HTTP.</description>
  <dependencies>
    <dependency>
      <groupId>io.schemalog</groupId>
      <artifactId>schemalog-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-exposition-textformats</artifactId>
    </dependency>
  </dependencies>
</project>
