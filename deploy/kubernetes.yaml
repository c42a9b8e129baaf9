# One site of three nodes, called iad-0 to iad-2. Copy it for each site, replacing "iad".
# docs/kubernetes.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: iad-nodes
spec:
  clusterIP: None
  # No node is ready until it has found its peers, so their names must resolve before that.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: escrow, app.kubernetes.io/instance: iad}
---
apiVersion: v1
kind: Service
metadata:
  name: iad # For callers. It leads only to nodes that are ready.
spec:
  selector: {app.kubernetes.io/name: escrow, app.kubernetes.io/instance: iad}
  ports:
    - {name: https, port: 8100}
    - {name: grpc, port: 8200}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: iad
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: escrow, app.kubernetes.io/instance: iad}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: iad
spec:
  replicas: 3
  serviceName: iad-nodes
  # The default starts a pod only once the last is ready, and the first is never ready alone.
  # Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector:
    matchLabels: {app.kubernetes.io/name: escrow, app.kubernetes.io/instance: iad}
  template:
    metadata:
      labels: {app.kubernetes.io/name: escrow, app.kubernetes.io/instance: iad}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: escrow, app.kubernetes.io/instance: iad}
      initContainers:
        - name: own-key # Only this container sees the site's keys. The node gets its own alone.
          image: &image registry.example/escrow:1.2.0 # Build it from deploy/Containerfile.
          command:
            - sh
            - -ec
            - |
              cp -f "/etc/escrow-keys/$POD_NAME.key" /run/escrow-tls/
              ln -sf /etc/escrow/ca.pem /etc/escrow/nodes.pem "/etc/escrow/$POD_NAME.pem" /run/escrow-tls/
          env: &env
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - {name: keys, mountPath: /etc/escrow-keys, readOnly: true}
            - {name: tls, mountPath: /run/escrow-tls}
      containers:
        - name: node
          image: *image
          args:
            - node
            - --config=/etc/escrow/cluster.json
            - --name=$(POD_NAME)
            - --listen=0.0.0.0
            - --data=/data/node
            - --runtime=/run/escrow
            - --tls=/run/escrow-tls
            - --token-keys=/etc/escrow/token-keys.json
          env: *env
          ports:
            - {name: peer-tcp, containerPort: 7100}
            - {name: peer-udp, containerPort: 7100, protocol: UDP}
            - {name: https, containerPort: 8100}
            - {name: grpc, containerPort: 8200}
          startupProbe:
            httpGet: {path: /livez, port: https, scheme: HTTPS}
            periodSeconds: 5
            failureThreshold: 120
          livenessProbe:
            httpGet: {path: /livez, port: https, scheme: HTTPS}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          resources: # Take these and the volume's size from `escrow size`. A CPU limit would stall a leader.
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext: *confined
          volumeMounts:
            - {name: settings, mountPath: /etc/escrow, readOnly: true}
            - {name: tls, mountPath: /run/escrow-tls, readOnly: true}
            - {name: data, mountPath: /data}
            - {name: runtime, mountPath: /run/escrow}
      volumes:
        - name: settings
          secret: {secretName: iad, defaultMode: 288} # 0440
        - name: keys
          secret: {secretName: iad-keys, defaultMode: 288}
        - name: tls
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        - name: runtime
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
