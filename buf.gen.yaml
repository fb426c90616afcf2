version: v2
plugins:
  - local: [go, tool, protoc-gen-go]
    out: proto
    opt: paths=source_relative
  - local: [go, tool, protoc-gen-connect-go]
    out: proto
    opt: paths=source_relative
  - local: [go, run, github.com/sudorandom/protoc-gen-connect-openapi@v0.25.8]
    out: docs
    strategy: all
    types: [hoptrace.v1.TraceService, hoptrace.v1.InventoryService, hoptrace.v1.WebhookEvent]
    opt: [path=openapi.yaml, base=proto/openapi-base.yaml, with-proto-names, short-service-tags, short-operation-ids]
