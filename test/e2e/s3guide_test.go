//go:build external

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/coralreel/coralreel/test/deploy/testcluster"
)

// guidePrologue creates the guide's clip, and uses the gateway itself as the store from which to migrate.
const guidePrologue = `
ffmpeg -v error -f lavfi -i testsrc2=duration=6:size=320x240 -c:v libx264 -g 25 -bf 0 -pix_fmt yuv420p clip.mp4
python3() { /usr/bin/python3 "$@"; } # That one has Debian's boto3.
export OLD_ENDPOINT_URL=$AWS_ENDPOINT_URL
aws configure --profile old set aws_access_key_id "$AWS_ACCESS_KEY_ID"
aws configure --profile old set aws_secret_access_key "$AWS_SECRET_ACCESS_KEY"
`

// guideEpilogue checks what the guide's commands have stored: the bucket public is hot, and library is cold.
const guideEpilogue = `
hash_frames() { ffmpeg -v error -xerror -i "$1" -fps_mode passthrough -f md5 -; }
expected_hash=$(hash_frames clip.mp4)
for bucket in public library; do
  for playlist in hls/index.m3u8 dash/index.mpd; do
    path=$(coralreel-s3 bucket sign $bucket v/42/$playlist --prefix v/42/)
    test "$(hash_frames "$AWS_ENDPOINT_URL$path")" = "$expected_hash"
  done
done
path=$(python3 -c "import base64, hmac, sys, urllib.parse
$SIGNING_CODE
print(sign_read_path(sys.argv[1], 'videos', 'incoming/', 'incoming/42.mp4', 2**32))" "$(coralreel-s3 bucket read-key videos)")
test "$(hash_frames "$AWS_ENDPOINT_URL$path")" = "$expected_hash"

list_objects() { rclone lsf --recursive --files-only --format pshm "$1" | sort; }
test "$(list_objects coralreel:public)" = "$(list_objects coralreel:library)"
rclone copy --metadata --checksum coralreel:public coralreel:library/rclone
rclone check coralreel:public coralreel:library/rclone
coralreel-s3 bucket usage s3://videos/ --json | grep '"object_count":1,'

coralreel-s3 key list | grep "$key.*transcoder"
coralreel-s3 key revoke "$key"
(! hash_frames "$source_url") 2>&1 | grep 403
(! aws s3api get-bucket-policy --bucket videos) 2>&1 | grep NoSuchBucketPolicy
python3 "$TESTDATA/s3guide.py"
`

func TestS3GuideCommands(t *testing.T) {
	c := startS3Cluster(t)
	guide, err := os.ReadFile("../../docs/s3.md")
	c.requireSuccess(err)
	script := guidePrologue
	for _, block := range regexp.MustCompile("(?s)```bash\n(.*?)```").FindAllSubmatch(guide, -1) {
		script += string(block[1])
	}
	state := c.getState().S3
	command := exec.CommandContext(t.Context(), "bash", "-euxo", "pipefail", "-c", script+guideEpilogue)
	command.Dir = t.TempDir()
	command.Env = []string{
		"PATH=" + filepath.Dir(executable) + ":" + os.Getenv("PATH"),
		"HOME=" + command.Dir,
		"AWS_EC2_METADATA_DISABLED=true",
		"AWS_ENDPOINT_URL=" + state.URL,
		"AWS_DEFAULT_REGION=us-east-1",
		"AWS_ACCESS_KEY_ID=" + state.AccessKey,
		"AWS_SECRET_ACCESS_KEY=" + state.SecretKey,
		"CORALREEL_S3_CONFIG=" + state.Gateways[0].ConfigFile,
		"TESTDATA=" + testcluster.GetSourcePath("test/e2e/testdata"),
		"UPLOAD_CODE=" + regexp.MustCompile("upload = {[^`]*").FindString(string(guide)),
		"SIGNING_CODE=" + regexp.MustCompile("def sign_read_path[^`]*").FindString(string(guide)),
	}
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output[max(0, len(output)-4000):])
	}
}
