version: v2
inputs:
  - directory: ../..
    paths: [../../api/splitkv/v1/kv.proto, ../../api/splitkv/v1/watch.proto]
plugins:
  - local: protoc-gen-ts_proto
    out: src/generated
    strategy: all
    opt:
      - forceLong=bigint
      - importSuffix=.js
      - useOptionals=all
      - removeEnumPrefix=true
      - outputServices=false
      - outputJsonMethods=false
      - outputPartialMethods=false
      - comments=false
