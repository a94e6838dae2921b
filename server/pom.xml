<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.schemalog</groupId>
    <artifactId>schemalog</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>schemalog-server</artifactId>
  <description>The stand-in database server.</description>
  <dependencies>
    <dependency>
      <groupId>io.schemalog</groupId>
      <artifactId>schemalog-plan</artifactId>
    </dependency>
    <dependency>
      <groupId>io.schemalog</groupId>
      <artifactId>schemalog-replication</artifactId>
    </dependency>
    <dependency>
      <groupId>io.schemalog</groupId>
      <artifactId>schemalog-tracker</artifactId>
    </dependency>
    <dependency>
      <groupId>io.schemalog</groupId>
      <artifactId>schemalog-monitoring</artifactId>
    </dependency>
    <dependency>
      <groupId>org.pcollections</groupId>
      <artifactId>pcollections</artifactId>
    </dependency>
    <dependency>
      <groupId>io.schemalog</groupId>
      <artifactId>schemalog-sql</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
