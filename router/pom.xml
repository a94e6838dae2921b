<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.schemalog</groupId>
    <artifactId>schemalog</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>schemalog-router</artifactId>
  <description>Sessions, routing and rollouts.</description>
  <dependencies>
    <dependency>
      <groupId>io.schemalog</groupId>
      <artifactId>schemalog-sql</artifactId>
    </dependency>
    <dependency>
      <groupId>io.schemalog</groupId>
      <artifactId>schemalog-tracker</artifactId>
    </dependency>
    <dependency>
      <groupId>io.schemalog</groupId>
      <artifactId>schemalog-mysql</artifactId>
    </dependency>
    <dependency>
      <groupId>io.schemalog</groupId>
      <artifactId>schemalog-monitoring</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.ben-manes.caffeine</groupId>
      <artifactId>caffeine</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
  </dependencies>
</project>
