import { isIP, type Socket } from "node:net";
import { checkServerIdentity } from "node:tls";

import * as grpc from "@grpc/grpc-js";

import { toBytes } from "./arguments.js";
import * as pb from "./protocol.js";
import type { TlsOptions } from "./types.js";

const CHANNEL_OPTIONS: grpc.ChannelOptions = {
  "grpc.max_receive_message_length": pb.MAX_MESSAGE_BYTES,
  "grpc.use_local_subchannel_pool": 1,
  "grpc.enable_retries": 0,
  "grpc.enable_channelz": 0,
  "grpc.enable_http_proxy": 0,
  "grpc.service_config_disable_resolution": 1,
  // A name may list all nodes.
  "grpc.service_config": JSON.stringify({ loadBalancingConfig: [{ pick_first: { shuffleAddressList: true } }] }),
  "grpc-node.flow_control_window": 4 << 20,
};

/** What a channel's sockets show. gRPC reports only whole messages, and no cause of a failed handshake. */
export class SocketObserver {
  /** The first error of TLS, such as the node's alert about the client's certificate. */
  tlsError: Error | undefined;
  readonly #sockets: Socket[] = [];

  get receivedByteCount(): number {
    return this.#sockets.reduce((sum, socket) => sum + socket.bytesRead, 0);
  }

  /** Uses the hook through which the extensions of grpc-js supply their own transport security. */
  observeCredentials(credentials: grpc.ChannelCredentials): grpc.ChannelCredentials {
    const createConnector = credentials["_createSecureConnector"].bind(credentials);
    credentials["_createSecureConnector"] = (...connectorArguments) => {
      const connector = createConnector(...connectorArguments);
      const connect = connector.connect.bind(connector);
      connector.connect = (socket) => {
        this.#sockets.push(socket);
        const connecting = connect(socket);
        connecting.then((result) => result.socket.on("error", this.#recordError), this.#recordError);
        return connecting;
      };
      return connector;
    };
    return credentials;
  }

  readonly #recordError = (error: NodeJS.ErrnoException): void => {
    if (/ALERT|CERT|VERIFY/.test(error.code ?? "")) this.tlsError ??= error;
  };
}

export function createChannel(address: string, tls: TlsOptions | undefined, observer: SocketObserver): grpc.Client {
  if (!tls) return new grpc.Client(`dns:${address}`, observer.observeCredentials(grpc.credentials.createInsecure()), CHANNEL_OPTIONS);
  const host = address.slice(0, address.lastIndexOf(":")).replace(/^\[(.*)\]$/, "$1");
  const credentials = grpc.credentials.createSsl(toBytes("tls.ca", tls.ca), toBytes("tls.key", tls.key), toBytes("tls.cert", tls.cert), {
    checkServerIdentity: (_, certificate) => checkServerIdentity(host, certificate),
  });
  // Node.js deprecates an IP address as the server name of a handshake. A node ignores that name.
  return new grpc.Client(`dns:${address}`, observer.observeCredentials(credentials), {
    ...CHANNEL_OPTIONS,
    "grpc.ssl_target_name_override": isIP(host) ? "splitkv" : host,
  });
}
