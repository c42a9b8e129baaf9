<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.escrow</groupId>
    <artifactId>escrow</artifactId>
    <version>1.2.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>escrow-simulator</artifactId>
  <description>The shipped nodes and client on simulated machines.</description>

  <properties>
    <!-- The simulated disks are in the heap, and RecoveryTest's hold over 3 GB. -->
    <argLine>-XX:MaxRAMPercentage=40 ${classesSideBySide}</argLine>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.escrow</groupId>
      <artifactId>escrow-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.escrow</groupId>
      <artifactId>escrow-node</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.escrow</groupId>
      <artifactId>escrow-workload</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.escrow</groupId>
      <artifactId>escrow-world</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.escrow</groupId>
      <artifactId>escrow-known-bugs</artifactId>
    </dependency>
  </dependencies>
</project>
