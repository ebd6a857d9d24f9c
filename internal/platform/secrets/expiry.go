package secrets

import (
	"crypto/x509"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// RestartMargin is the time for which a stopped process must remain able to start.
const RestartMargin = time.Hour

// CertificateUse names the purpose of a certificate within a process.
type CertificateUse string

// The uses. Connections between processes need the first two; the others belong to a node's HTTP listeners.
const (
	UseProcess CertificateUse = "process"
	UseCA      CertificateUse = "ca"
	UseHTTP    CertificateUse = "http"
	UsePublic  CertificateUse = "public"
	UseAdmin   CertificateUse = "admin"
)

// CertificateStatus describes one certificate of a running process.
type CertificateStatus struct {
	Use CertificateUse `json:"use"`
	// ExpiresAt belongs to the certificate in use. For a listener it is the earliest of its chain.
	ExpiresAt time.Time `json:"expires_at"`
	// RestartError says why the process could not serve after a restart with the files that are now on its disk.
	RestartError string `json:"restart_error,omitempty"`
	// Trust is that of the running process, and RestartTrust that of its files. Only UseProcess has them.
	Trust        *Trust `json:"trust,omitempty"`
	RestartTrust *Trust `json:"restart_trust,omitempty"`
}

// InspectCertificates describes every certificate in use, and rereads the files without loading them.
func (credentials *Credentials) InspectCertificates() []CertificateStatus {
	var statuses []CertificateStatus
	credentials.visitCertificates(func(use CertificateUse, expiresAt time.Time, checkFiles func() error) {
		status := CertificateStatus{Use: use, ExpiresAt: expiresAt}
		if err := checkFiles(); err != nil {
			status.RestartError = err.Error()
		}
		if use == UseProcess {
			status.Trust = credentials.current.Load().describeTrust()
			if loaded, err := credentials.readSnapshot(); err == nil {
				status.RestartTrust = loaded.describeTrust()
			}
		}
		statuses = append(statuses, status)
	})
	return statuses
}

// NewExpiryCollector returns the metric with the expiry of every certificate in use.
func (credentials *Credentials) NewExpiryCollector() prometheus.Collector {
	description := prometheus.NewDesc("coralreel_certificate_expiry_timestamp_seconds",
		"Unix time at which a certificate that the process uses expires.", []string{"use"}, nil)
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		credentials.visitCertificates(func(use CertificateUse, expiresAt time.Time, _ func() error) {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(expiresAt.Unix()), string(use))
		})
	})
}

func (credentials *Credentials) visitCertificates(visit func(use CertificateUse, expiresAt time.Time, checkFiles func() error)) {
	current := credentials.current.Load()
	visit(UseProcess, current.certificate.Leaf.NotAfter, credentials.checkDirectory)
	visit(UseCA, current.issuer.NotAfter, func() error { return nil }) // checkDirectory covers its file.
	for _, listener := range credentials.getListeners() {
		visit(listener.use, listener.current.Load().getExpiry(), func() error {
			_, err := listener.readValidChain()
			return err
		})
	}
}

// checkDirectory fails unless the process could start from its credentials directory throughout RestartMargin.
func (credentials *Credentials) checkDirectory() error {
	loaded, err := credentials.readReplacement()
	if err != nil {
		return fmt.Errorf("credentials_directory=%q: %w", credentials.directory, err)
	}
	for _, certificate := range []*x509.Certificate{loaded.certificate.Leaf, loaded.issuer} {
		if time.Until(certificate.NotAfter) < RestartMargin {
			return fmt.Errorf("credentials_directory=%q: certificate subject=%q expires at %s",
				credentials.directory, certificate.Subject, certificate.NotAfter.Format(time.RFC3339))
		}
	}
	return nil
}

func checkValidity(certificate *x509.Certificate, now time.Time) error {
	switch {
	case now.After(certificate.NotAfter):
		return fmt.Errorf("certificate subject=%q expired at %s", certificate.Subject, certificate.NotAfter.Format(time.RFC3339))
	case now.Before(certificate.NotBefore):
		return fmt.Errorf("certificate subject=%q is not valid before %s", certificate.Subject, certificate.NotBefore.Format(time.RFC3339))
	}
	return nil
}

func compareExpiry(left, right *x509.Certificate) int { return left.NotAfter.Compare(right.NotAfter) }
