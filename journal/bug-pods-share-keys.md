# Every pod could read its whole site's keys

**Who found it.** A review of release 1.0, by reading the manifest.

**Cause.** A StatefulSet gives all its pods the same volumes, and one Secret held every node's key.

**Fix.** The keys have a Secret of their own, which only an init container mounts. It copies the pod's key into a volume in memory, and links the certificates, so that those are still renewed without a restart. Mounting one file by `subPathExpr` would not do, since the place of the mount cannot depend on the pod's name.

**Cost.** A second Secret, and a new key needs a new pod. The machine under a pod still holds the whole Secret.

**Test.** `KubernetesIT` runs the init container's script, finds one key in each pod's folder, and starts real nodes from those. No Kubernetes cluster has run the manifest.
