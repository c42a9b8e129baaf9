<?xml version="1.0" encoding="UTF-8"?>
<!-- For production machines: a node and the operators' commands. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>node</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <componentDescriptors>
    <componentDescriptor>common.xml</componentDescriptor>
  </componentDescriptors>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <useProjectArtifact>false</useProjectArtifact>
      <fileMode>0644</fileMode>
      <excludes>
        <exclude>dev.escrow:escrow-bench</exclude>
        <exclude>dev.escrow:escrow-commands</exclude>
        <exclude>dev.escrow:escrow-simulator</exclude>
        <exclude>dev.escrow:escrow-workload</exclude>
      </excludes>
    </dependencySet>
  </dependencySets>
</assembly>
