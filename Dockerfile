FROM golang:1.26 AS build
ENV GOTOOLCHAIN=auto
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /splitkv ./cmd/splitkv

# The base image has the shell of the init container in deploy/kubernetes, and the root certificates for S3.
FROM alpine:3.22
COPY --from=build /splitkv /usr/local/bin/splitkv
USER 65532:65532
EXPOSE 7400 7480
ENTRYPOINT ["splitkv"]
