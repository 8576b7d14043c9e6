# Core cells on Kubernetes. Each pod runs the cell of its own name. See docs/installing.md.
apiVersion: v1
kind: Service
metadata: { name: depots, namespace: relief }
spec:
  # The pods' own names. They must meet before any of them is ready.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: cellmesh }
  ports:
    - { name: peer, port: 7400 }
---
apiVersion: v1
kind: Service
metadata: { name: cellmesh, namespace: relief }
spec:
  selector: { app: cellmesh }
  # A session's promises hold at one cell, so a client's pool should stay with one.
  sessionAffinity: ClientIP
  ports:
    - { name: client, port: 7379 }
    - { name: cluster-client, port: 8379 }
    - { name: http, port: 7380 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: depots, namespace: relief }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: cellmesh }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: depot, namespace: relief }
spec:
  serviceName: depots
  replicas: 3
  # The first voters form the cluster together.
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: cellmesh }
  template:
    metadata:
      labels: { app: cellmesh }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 120
      securityContext:
        runAsNonRoot: true
        runAsUser: 7379
        runAsGroup: 7379
        fsGroup: 7379
        # Changing the files' owner or mode at each start could make the folder look like a copy.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: cellmesh }
      initContainers:
        - name: settings
          image: cellmesh
          imagePullPolicy: IfNotPresent
          command:
            - sh
            - -ec
            # With `first-start`, cells that have all lost their volumes would form an empty cluster. An operator forms the first.
            - |
              umask 077
              tar -xzf ../cells/cells.tar.gz --no-same-owner --exclude=first-start "$CELL"
          workingDir: /volume
          env: &cell
            - name: CELL
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: volume, mountPath: /volume }
            - { name: cells, mountPath: /cells, readOnly: true }
      containers:
        - name: cellmesh
          image: cellmesh
          imagePullPolicy: IfNotPresent
          args: [serve, --dir, "/volume/$(CELL)", --memory, 6GiB, --threads, "4", --log-json]
          env: *cell
          securityContext: *confined
          # The rest of the memory is for the page cache and the largest value.
          resources:
            requests: { cpu: "4", memory: 8Gi }
            limits: { memory: 8Gi }
          # There is no liveness probe: a restart would mend nothing that /health reports.
          readinessProbe:
            httpGet: { path: /ready, port: 7380 }
            periodSeconds: 2
          volumeMounts:
            - { name: volume, mountPath: /volume }
            - { name: scratch, mountPath: /tmp }
      volumes:
        - name: cells
          secret: { secretName: cells, defaultMode: 0440 }
        - name: scratch
          emptyDir: {}
  volumeClaimTemplates:
    - metadata: { name: volume }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
