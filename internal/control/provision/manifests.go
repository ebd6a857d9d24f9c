package provision

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"text/template"
)

const (
	kustomizationFileName = "kustomization.yaml"
	manifestFileName      = "kubernetes.yaml"
	// maxConfigMapBytes is the limit of Kubernetes, less room for the configuration file.
	maxConfigMapBytes = 1<<20 - 16<<10
)

//go:embed manifests.tmpl
var manifestTemplateText string

var manifestTemplates = template.Must(template.New("").Funcs(template.FuncMap{"json": encodeJSON}).Parse(manifestTemplateText))

// encodeJSON quotes a value for YAML, of which JSON is a subset.
func encodeJSON(value any) (string, error) {
	encoded, err := json.Marshal(value)
	return string(encoded), err
}

// GetKubernetesDirectory returns the directory that `kubectl apply -k` takes for a region.
func GetKubernetesDirectory(outputDirectory, region string) string {
	return filepath.Join(outputDirectory, "kubernetes", region)
}

// writeManifests makes the complete directory of a process a kustomization. It does nothing if w is nil.
// The manifests name the other files instead of copying them, so they follow every rotation and every edit.
func (w *workload) writeManifests(directory string, encodedMap []byte) error {
	if w == nil {
		return nil
	}
	if len(encodedMap) > maxConfigMapBytes {
		return fmt.Errorf("the cluster map has sizeBytes=%d, but a ConfigMap has room for %d", len(encodedMap), maxConfigMapBytes)
	}
	credentialPaths, err := fs.Glob(os.DirFS(directory), credentialsDirectoryName+"/[^.]*")
	if err != nil {
		return err
	}
	input := struct {
		*workload
		CredentialPaths map[string]string // by file name
	}{w, map[string]string{}}
	for _, credentialPath := range credentialPaths {
		input.CredentialPaths[filepath.Base(credentialPath)] = credentialPath
	}
	return writeKustomization(directory, "process", input)
}

// writeRegionManifests writes, for each region, the kustomization that includes its processes.
func (p *plan) writeRegionManifests(outputDirectory string) error {
	if p.kubernetes == nil {
		return nil
	}
	for _, region := range p.cluster.Regions {
		input := struct {
			Region      string
			Directories []string
			Namespaces  map[string]bool
		}{Region: region, Namespaces: map[string]bool{}}
		for _, process := range p.processes {
			if process.workload.Region == region {
				input.Directories = append(input.Directories, "../../"+filepath.ToSlash(process.directory))
				input.Namespaces[process.workload.Namespace] = true
			}
		}
		directory := GetKubernetesDirectory(outputDirectory, region)
		if err := os.MkdirAll(directory, 0o755); err != nil {
			return err
		}
		if err := writeKustomization(directory, "region", input); err != nil {
			return err
		}
	}
	return nil
}

// writeKustomization executes the two templates whose names start with templatePrefix.
func writeKustomization(directory, templatePrefix string, input any) error {
	for _, fileName := range []string{manifestFileName, kustomizationFileName} {
		contents := bytes.NewBufferString("# `coralreel init` rewrites this file. To change an object, patch it in a kustomization of your own.")
		if err := manifestTemplates.ExecuteTemplate(contents, templatePrefix+"/"+fileName, input); err != nil {
			return err
		}
		if err := writeFile(directory, fileName, contents.Bytes()); err != nil {
			return fmt.Errorf("write manifest: directory=%q: %w", directory, err)
		}
	}
	return nil
}
