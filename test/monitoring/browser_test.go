package monitoring

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/test/harness"
)

const desktopWidth, phoneWidth = 1280, 375

type object = map[string]any

// browser drives one page of Chromium with the DevTools protocol, over a pair of pipes.
type browser struct {
	t                 *testing.T
	commands, replies *os.File
	reader            *bufio.Reader
	sessionID         string
	lastID            int
}

func openPage(t *testing.T, url string, width int) *browser {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	// Its processes can outlive the kill for a moment, which would fail the cleanup of a t.TempDir.
	profileDirectory, err := os.MkdirTemp("", "chromium")
	require.NoError(t, err)
	command := exec.Command(chromium, "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir="+profileDirectory, "--remote-debugging-pipe")
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--no-sandbox") // Chromium refuses to start as root otherwise.
	}
	childInput, commands, err := os.Pipe()
	require.NoError(t, err)
	replies, childOutput, err := os.Pipe()
	require.NoError(t, err)
	command.ExtraFiles, command.SysProcAttr = []*os.File{childInput, childOutput}, &syscall.SysProcAttr{Setpgid: true}
	command.Env = append(os.Environ(), "TMPDIR="+profileDirectory)
	require.NoError(t, command.Start())
	childInput.Close()
	childOutput.Close()
	t.Cleanup(func() {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
		_ = command.Wait()
		commands.Close()
		replies.Close()
		_ = os.RemoveAll(profileDirectory)
	})
	b := &browser{t: t, commands: commands, replies: replies, reader: bufio.NewReader(replies)}
	target := b.sendCommand("Target.createTarget", object{"url": "about:blank"})
	b.sessionID = b.sendCommand("Target.attachToTarget", object{"targetId": target["targetId"], "flatten": true})["sessionId"].(string)
	b.sendCommand("Emulation.setDeviceMetricsOverride", object{"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": width == phoneWidth})
	b.sendCommand("Emulation.setTouchEmulationEnabled", object{"enabled": width == phoneWidth})
	b.sendCommand("Page.navigate", object{"url": url})
	return b
}

func (b *browser) writeCommand(method string, parameters object) {
	b.lastID++
	message := object{"id": b.lastID, "method": method, "params": parameters}
	if b.sessionID != "" {
		message["sessionId"] = b.sessionID
	}
	encoded, err := json.Marshal(message)
	require.NoError(b.t, err)
	_, err = b.commands.Write(append(encoded, 0))
	require.NoError(b.t, err)
}

func (b *browser) sendCommand(method string, parameters object) object {
	b.t.Helper()
	b.writeCommand(method, parameters)
	require.NoError(b.t, b.replies.SetReadDeadline(time.Now().Add(harness.Timeout)))
	for {
		encoded, err := b.reader.ReadBytes(0)
		require.NoError(b.t, err, method)
		var reply struct {
			ID            int
			Result, Error object
		}
		require.NoError(b.t, json.Unmarshal(encoded[:len(encoded)-1], &reply))
		if reply.ID == b.lastID {
			require.Nil(b.t, reply.Error, method)
			return reply.Result
		}
	}
}

func (b *browser) evaluateScript(format string, arguments ...any) any {
	b.t.Helper()
	result := b.sendCommand("Runtime.evaluate", object{"expression": fmt.Sprintf(format, arguments...), "returnByValue": true})
	require.Nil(b.t, result["exceptionDetails"])
	return result["result"].(object)["value"]
}

// waitForText waits until the rendered text of the element with selector holds every expected string.
func (b *browser) waitForText(selector string, expected ...string) string {
	b.t.Helper()
	return waitForText(b.t, func() string {
		return b.evaluateScript("document.querySelector(%q)?.innerText ?? ''", selector).(string)
	}, expected...)
}

func (b *browser) tapElement(selector string) {
	b.t.Helper()
	center := b.evaluateScript(`(element => {
		element.scrollIntoView({block: "center"});
		const bounds = element.getBoundingClientRect();
		return {x: bounds.x + bounds.width / 2, y: bounds.y + bounds.height / 2};
	})(document.querySelector(%q))`, selector)
	// Waiting for the first reply could turn the tap into a long press.
	b.writeCommand("Input.dispatchTouchEvent", object{"type": "touchStart", "touchPoints": []any{center}})
	b.sendCommand("Input.dispatchTouchEvent", object{"type": "touchEnd", "touchPoints": []any{}})
}

// pressKey takes the text that the key types, if any.
func (b *browser) pressKey(key string, keyCode int, text string) {
	b.sendCommand("Input.dispatchKeyEvent", object{"type": "keyDown", "key": key, "windowsVirtualKeyCode": keyCode, "text": text})
	b.sendCommand("Input.dispatchKeyEvent", object{"type": "keyUp", "key": key, "windowsVirtualKeyCode": keyCode})
}
