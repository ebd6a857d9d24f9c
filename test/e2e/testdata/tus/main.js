// Usage: node main.js FILE ENDPOINT
import { createReadStream } from "node:fs";
import * as tus from "tus-js-client";
import { uploadFile } from "./upload.js";

console.log(await uploadFile(tus, createReadStream(process.argv[2]), process.argv[3]));
process.exit(0);
