<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.schemalog</groupId>
  <artifactId>kafka-sink</artifactId>
  <version>1</version>
  <description>The sink connector that KafkaConnectTest runs. Not part of the build.</description>
  <dependencies>
    <dependency>
      <groupId>io.debezium</groupId>
      <artifactId>debezium-connector-jdbc</artifactId>
      <version>3.2.0.Final</version>
    </dependency>
  </dependencies>
</project>
