<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.schemalog</groupId>
    <artifactId>schemalog</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>schemalog-tracker</artifactId>
  <description>Publishing and subscribing to schema changes.</description>
  <dependencies>
    <dependency>
      <groupId>io.schemalog</groupId>
      <artifactId>schemalog-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.schemalog</groupId>
      <artifactId>schemalog-replication</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.schemalog</groupId>
      <artifactId>schemalog-replication</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
