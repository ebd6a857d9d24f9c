// Resolves with the ID of file, after an upload with the tus-js-client module tus. It runs in Node.js and in a browser.
export function uploadFile(tus, file, endpoint) {
  return new Promise((resolve, reject) => {
    new tus.Upload(file, {
      endpoint,
      metadata: { filename: "clip.mp4", filetype: "video/mp4" },
      retryDelays: [0, ...Array(240).fill(250)],
      onError: reject,
      onSuccess: ({ lastResponse }) => resolve(lastResponse.getHeader("Coralreel-Video-Id")),
    }).start();
  });
}
