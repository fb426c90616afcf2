# The part of docs/openapi.yaml that the proto files do not define.
openapi: 3.1.0
info:
  title: hoptrace
  version: v1
  description: The JSON form of the API, generated from the proto files. The streaming methods need a gRPC or Connect client, and are left out.
servers:
  - url: https://{controller}
    variables:
      controller: {default: "localhost:7443"}
security:
  - token: []
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
