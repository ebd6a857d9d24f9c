package e2e

import (
	"os/exec"
	"strings"
)

// verifyConfigurationCheck runs --check beside the running processes.
func verifyConfigurationCheck(c cluster) {
	state := c.getState()
	for role, path := range map[string]string{"node": state.Nodes[0].ConfigFile, "controller": state.Controllers[0].ConfigFile} {
		for setting, expectedText := range map[string]string{
			"repair.delay=1m": "is valid", "repair.dealy=1m": "repair.dealy", "name=other": "credentials_directory", "map_file=" + path: "map",
		} {
			output, err := exec.Command(executable, role, "--config", path, "--check", "--set", setting).CombinedOutput()
			c.expect((err == nil) == (expectedText == "is valid") && strings.Contains(string(output), expectedText),
				"role=%s setting=%s err=%v output=%s", role, setting, err, output)
		}
	}
}
