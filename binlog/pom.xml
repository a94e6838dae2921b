<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.schemalog</groupId>
    <artifactId>schemalog</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>schemalog-binlog</artifactId>
  <description>The backend that follows the binary log of MySQL 8.4.</description>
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
      <artifactId>schemalog-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.schemalog</groupId>
      <artifactId>schemalog-sql</artifactId>
    </dependency>
    <dependency>
      <groupId>org.mariadb.jdbc</groupId>
      <artifactId>mariadb-java-client</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
      <version>1.5.7-9</version>
    </dependency>
  </dependencies>
</project>
