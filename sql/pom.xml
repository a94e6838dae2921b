<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.schemalog</groupId>
    <artifactId>schemalog</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>schemalog-sql</artifactId>
  <description>SQL text to statements, schema changes and plans.</description>
  <dependencies>
    <dependency>
      <groupId>io.schemalog</groupId>
      <artifactId>schemalog-codec</artifactId>
    </dependency>
    <dependency>
      <groupId>io.schemalog</groupId>
      <artifactId>schemalog-catalog</artifactId>
    </dependency>
    <dependency>
      <groupId>io.schemalog</groupId>
      <artifactId>schemalog-plan</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.ben-manes.caffeine</groupId>
      <artifactId>caffeine</artifactId>
    </dependency>
  </dependencies>
</project>
