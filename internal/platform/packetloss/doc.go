// Package packetloss injects the loss of inbound packets.
package packetloss
